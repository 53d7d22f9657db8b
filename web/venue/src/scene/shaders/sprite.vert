// A far person: a square that faces the camera. `sprite.frag` cuts a figure out of it.
attribute vec2 speck; // seed; pose, and above it the eighths by which it is small
uniform float liveliness;
varying vec2 vPoint; // metres across and up the figure
varying vec3 vShirt, vHead, vSkin, vBand;
varying vec4 vHands; // across and up: the leading one, and the other
varying float vPixel; // in metres

// Works out what is kept of a nearer person.
void unpack() {
  float surfs = mod(speck.y, 2.0), emote = mod(floor(speck.y / 16.0), 16.0);
  float badge = max(emote - 8.0, 0.0), emotes = min(emote, 1.0) - min(badge, 1.0);
  float spell = danceBeat / 16.0 + speck.x * 7.0, whim = chance(floor(spell) + floor(speck.x * 9973.0));
  float habit = smoothstep(0.0, 0.03, liveliness - whim) * smoothstep(0.0, 0.03, 0.5 - abs(fract(spell) - 0.5));
  motion = vec4(0, 0, surfs, 0);
  manner = vec4(speck.x, 1.0 + mod(mix(floor(whim * 4096.0), emote - 1.0, emotes), 5.0), max(habit, emotes), emotes - badge);
  build = vec4(0.173, 1.73, place.z - 1.6 * surfs, 0);
  build.y += 0.2 * (trait(10.0) - 0.5);
}

void main() {
  unpack();
  vec3 middle = place.xyz + vec3(0, 0, 1.1), eye = normalize(cameraPosition - middle);
  vec3 aside = normalize(vec3(-eye.y, eye.x, 0) + 1e-5), up = cross(eye, aside);
  vec3 ahead = place.w > 99.0 ? normalize(stageAt - middle) : vec3(cos(place.w), sin(place.w), 0);
  float time = danceBeat - 0.25 * trait(1.0), thump = cos(2.0 * PI * time), raise = manner.z, recline = motion.z;
  vPoint = vec2(0.45 * position.x, 1.1 + 1.1 * position.y);
  // From above, a figure is shortened toward its head. A surfer's is laid along the hands that carry it.
  float height = 1.6 + (vPoint.y - 1.6) * max(0.4, up.z);
  vec3 at = place.xyz + vec3(0, 0, 1.6 * build.y / 1.73 - 0.012 * thump) + aside * vPoint.x * build.x / 0.23 + up * (height - 1.6);
  at = mix(at, place.xyz + vec3(0, 0, 0.3) + aside * (vPoint.y - 1.1) + up * vPoint.x, recline);
  // A small body is rounder than a grown one.
  float size = 1.0 - floor(speck.y / 256.0) / 8.0;
  at = mix(place.xyz, at, size);
  at.z = mix(place.z, at.z, 0.2 + 0.8 * size);

  float lead = leadingSide(), both = step(manner.y, 3.5), sway = 0.08 * sin(0.5 * PI * time);
  vec2 down = vec2(0.25, 0.95), aloft = vec2(0.26, 1.98 + 0.05 * thump);
  vHands = vec4(mix(down, aloft, raise) * vec2(lead, 1), mix(down, aloft, raise * both) * vec2(-lead, 1));
  vHands.xz += sway * raise;

  vec3 head = place.xyz + vec3(0, 0, 1.5), normal = normalize(eye + 0.75 * up + aside * (trait(9.0) - 0.5));
  vec3 spots = spotlight(head) + followSpot();
  vShirt = fogged(lit(shirtColour(), head, normal, spots), head);
  vSkin = fogged(lit(skinColour(), head, normal, spots), head);
  vHead = mix(fogged(lit(hairColour(), head, normal, spots), head), vSkin, 0.7 * smoothstep(0.0, 0.8, dot(ahead, eye)));
  vBand = fogged(wristband(), head);
  vPixel = distance(cameraPosition, middle) * pixelAngle;
  gl_Position = projectionMatrix * viewMatrix * vec4(at, 1);
}
