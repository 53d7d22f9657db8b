// A jointed figure. It stands at the origin and faces +y. `figure.ts` builds it and numbers its parts.
attribute vec3 part; // limb, side, paint
uniform vec3 arms[32]; // the left and the right of each who streams their pose
varying vec3 vAt, vNormal, vAlbedo, vLight;
varying vec3 vShown; // how much of it shows, whether it is the player, height above the floor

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
  if (which >= 8) return arms[2 * (which - 8) + int(side > 0.0)];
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
#ifdef OWN
  float own = 1.0;
#else
  float own = 0.0;
#endif
  float side = part.y, recline = motion.z, shove = motion.w;
  float time = danceBeat - 0.25 * trait(1.0);
  float swing = sin(motion.x) * side * motion.y, raise = manner.z;
  float dip = (0.5 + 0.5 * cos(2.0 * PI * time)) * (1.0 - min(1.0, motion.y));
  bool leads = side == leadingSide();
  point = position;
  facet = normal;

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
  if (limb < 4) bend(vec3(0, 0, 0.9), -lean, 0.04 * sin(0.5 * PI * time + 99.0 * manner.x));
  point *= vec3(build.xx, build.y) / EXTENT;
  // A surfer lies on its back along its capsule, with its knees drawn up.
  float middle = 0.66 * build.y;
  bend(vec3(0, 0, middle), 1.5 * recline, 0.0);
  point.z -= 0.025 * dip + (middle - build.x) * recline;

  bool hasLongHair = trait(3.0) < 0.4, holdsLight = which == 5 && leads && raise > 0.5;
  vAlbedo = mix(shirtColour(), vec3(0.95, 0.7, 0.08), own);
  if (paint == 1 || (paint == 7 && trait(6.0) < 0.65)) vAlbedo = skinColour();
  if (paint == 2) vAlbedo = mix(vec3(0.015), vec3(0.04, 0.08, 0.17), trait(7.0));
  if (paint == 3 || paint == 5) vAlbedo = hairColour();
  if ((paint == 5 && !hasLongHair) || (paint == 6 && !holdsLight) || (paint == 4 && !leads)) point = vec3(0, 0, 1);

  point.xy = turn(place.w - 0.5 * PI) * point.xy;
  facet.xy = turn(place.w - 0.5 * PI) * facet.xy;
  vAt = point + place.xyz;
  vNormal = facet;

  bool shines = paint == 4 || paint == 6;
  vLight = !shines ? spotlight(vAt) + mix(followSpot(), vec3(0.4), own) : paint == 4 ? wristband() : vec3(2.2, 2.0, 1.8);
  if (shines) vAlbedo = vec3(-1);
  // Whoever is up against the camera is seen through.
  float clear = smoothstep(1.3, 1.6, distance(place.xyz + vec3(0, 0, 1.6 - 1.4 * recline), cameraPosition));
  vShown = vec3(max(own, clear), own, vAt.z - build.z);
  gl_Position = projectionMatrix * viewMatrix * vec4(vAt, 1);
}
