// A jointed figure. It stands at the origin and faces +y. `figure.ts` builds it and numbers its parts.
attribute vec3 part; // limb, side, paint
attribute vec4 place; // x, y, z, facing
attribute vec4 motion; // stride, gait, recline, shove
attribute vec4 manner; // seed, gesture, raise, presence
attribute vec3 build; // the radius and height of the capsule that the venue steps, and the floor under it
uniform float energy;
varying vec3 vAt, vNormal, vAlbedo, vLight;
varying vec3 vShown; // presence, whether it is the player, height above the floor

const vec3 SHIRTS[10] = vec3[](
  vec3(0.02), vec3(0.03, 0.03, 0.04), vec3(0.75), vec3(0.5, 0.04, 0.05), vec3(0.04, 0.12, 0.4),
  vec3(0.25, 0.1, 0.4), vec3(0.04, 0.25, 0.17), vec3(0.2), vec3(0.55, 0.16, 0.35), vec3(0.1, 0.35, 0.5));
const vec3 HAIRS[5] = vec3[](
  vec3(0.012), vec3(0.03, 0.015, 0.008), vec3(0.09, 0.04, 0.015), vec3(0.42, 0.27, 0.08), vec3(0.22, 0.05, 0.015));

// How far the figure at rest reaches from its axis: to the side, to the front and up.
const vec3 EXTENT = vec3(0.26, 0.175, 1.745);

vec3 point, facet;

mat2 turn(float angle) {
  return mat2(cos(angle), sin(angle), -sin(angle), cos(angle));
}

// Swings what hangs from a joint forward, and then outward.
void bend(vec3 joint, float forward, float outward) {
  point -= joint;
  point.yz = turn(forward) * point.yz;
  point.xz = turn(outward) * point.xz;
  point += joint;
  facet.yz = turn(forward) * facet.yz;
  facet.xz = turn(outward) * facet.xz;
}

// The shoulder forward and outward, and the elbow. `leads` is whether this is the arm that is used alone.
vec3 gesture(int which, bool leads, float side, float time) {
  float thump = cos(2.0 * PI * time), sway = sin(0.5 * PI * time);
  if (which == 1) return vec3(2.65 + 0.12 * thump, -0.35, 0.35 - 0.15 * thump);
  if (which == 2) return vec3(2.8, -0.2 + 0.38 * sway * side, 0.25);
  if (which == 3) return vec3(2.5, 0.12 + 0.2 * thump, 0.55);
  if (which == 4 && leads) return vec3(2.35 + 0.35 * thump, -0.15, 0.75 - 0.55 * thump);
  if (which == 5 && leads) return vec3(2.55, -0.1 + 0.15 * sway * side, 0.45);
  if (which == 6) return side > 0.0 ? vec3(0.2, -0.25, 1.2 + 0.25 * cos(4.0 * PI * time)) : vec3(0.4, 0.6, 1.5);
  if (which == 7) return vec3(0.9 + 0.3 * thump * side, 0.3, 0.9 + 0.5 * thump * side);
  return vec3(0.1, 0.1, 0.9);
}

void main() {
  int limb = int(part.x), paint = int(part.z), which = int(manner.y);
  float side = part.y, seed = floor(abs(manner.x) * 9973.0), recline = motion.z, shove = motion.w;
  float own = step(manner.x, 0.0), time = beat - 0.25 * chance(seed + 1.0);
  float swing = sin(motion.x) * side * motion.y, raise = manner.z;
  float dip = (0.5 + 0.5 * cos(2.0 * PI * time)) * (1.0 - min(1.0, motion.y));
  bool leads = (side > 0.0) == (chance(seed + 2.0) < 0.75);
  point = position;
  facet = normal;

#ifdef FAR
  // Nothing moves these from outside.
  float aloft = fract(time) * 0.5, hop = step(chance(seed + 11.0), energy) * max(0.0, aloft * (2.12 - 4.9 * aloft));
  which = 1 + int(chance(seed + 12.0) * 5.0);
  raise = smoothstep(0.0, 0.05, 0.2 + 0.45 * energy - chance(seed + 13.0));
#else
  float hop = 0.0;
#endif

  if (limb == 2 || limb == 3) {
    vec3 arm = vec3(-0.7 * swing, 0.1, 0.35 + 0.8 * motion.y + 0.25 * dip);
    arm = mix(mix(arm, gesture(which, leads, side, time), raise), vec3(1.5, -0.2, 0.4), recline);
    arm = mix(arm, vec3(1.45, 0, 0.1), shove);
    if (limb == 3) bend(vec3(0.195 * side, 0, 1.12), arm.z, 0.0);
    bend(vec3(0.195 * side, 0, 1.39), arm.x, arm.y * side);
  }
  if (limb == 5) bend(vec3(0, 0, 0.48), -0.3 * dip - max(0.0, cos(motion.x) * side) * motion.y - 2.3 * recline, 0.0);
  if (limb >= 4) bend(vec3(0.08 * side, 0, 0.88), 0.6 * swing + 0.15 * dip + 1.25 * recline, 0.04 * side);
  if (limb == 1) bend(vec3(0, 0, 1.48), 0.15 - 0.25 * dip, 0.0);
  float lean = 0.12 * motion.y + 0.3 * shove + 0.04 * dip;
  if (limb < 4) bend(vec3(0, 0, 0.9), -lean, 0.04 * sin(0.5 * PI * time + seed));
  point *= vec3(build.xx, build.y) / EXTENT;
  // A surfer lies on its back along its capsule, with its knees drawn up.
  float middle = 0.66 * build.y;
  bend(vec3(0, 0, middle), 1.5 * recline, 0.0);
  point.z -= 0.025 * dip + (middle - build.x) * recline;

  bool hasLongHair = chance(seed + 3.0) < 0.4, holdsLight = which == 5 && leads && raise > 0.5;
  vec3 skin = mix(vec3(0.62, 0.38, 0.27), vec3(0.1, 0.045, 0.025), pow(chance(seed + 4.0), 1.3));
  vec3 shirt = mix(SHIRTS[int(chance(seed + 5.0) * 10.0)], vec3(0.95, 0.7, 0.08), own);
  vAlbedo = shirt;
  if (paint == 1 || (paint == 7 && chance(seed + 6.0) < 0.65)) vAlbedo = skin;
  if (paint == 2) vAlbedo = mix(vec3(0.015), vec3(0.04, 0.08, 0.17), chance(seed + 7.0));
  if (paint == 3 || paint == 5) vAlbedo = HAIRS[int(pow(chance(seed + 8.0), 1.5) * 5.0)];
  if ((paint == 5 && !hasLongHair) || (paint == 6 && !holdsLight) || (paint == 4 && !leads)) point = vec3(0, 0, 1);

  point.xy = turn(place.w - 0.5 * PI) * point.xy;
  facet.xy = turn(place.w - 0.5 * PI) * facet.xy;
  vAt = point + place.xyz + vec3(0, 0, hop);
  vNormal = facet;

  // Wristbands light up in waves that run out from the stage.
  float wave = sin(distance(place.xy, stageAt.xy) * 0.25 - beat * PI * 0.5);
  vec3 band = mix(cool, warm, step(0.0, wave)) * (1.5 + 3.5 * wave * wave);
  // The player is followed by a spot, and so is whoever is above the crowd: a surfer, or the band.
  vec3 followSpot = vec3(1.0, 0.85, 0.7) * mix(0.7 * max(smoothstep(0.8, 2.0, place.z - build.z), step(distance(place.xy, stageAt.xy), 6.0) * step(0.8, build.z)), 0.4, own);
  bool shines = paint == 4 || paint == 6;
  vLight = !shines ? spotlight(vAt) + followSpot : paint == 4 ? band : vec3(2.2, 2.0, 1.8);
  if (shines) vAlbedo = vec3(-1);
  // Whoever is up against the camera is seen through.
  float clear = smoothstep(1.3, 1.6, distance(place.xyz + vec3(0, 0, 1.6 - 1.4 * recline), cameraPosition));
  vShown = vec3(manner.w * max(own, clear), own, vAt.z - build.z);
  gl_Position = projectionMatrix * viewMatrix * vec4(vAt, 1);
}
