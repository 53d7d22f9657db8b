// What a person looks like at every level of detail. `people.ts` fills these in.
attribute vec4 place; // x, y, z, facing
#ifdef SPECK
vec4 motion, manner, build;
#else
attribute vec4 motion; // stride, gait, recline, shove
attribute vec4 manner; // seed, gesture, raise, and 1 during an emote, or minus a badge
attribute vec4 build; // the radius and height of the capsule that the venue steps, and the floor under it
#endif

const vec3 SHIRTS[10] = vec3[](
  vec3(0.02), vec3(0.03, 0.03, 0.04), vec3(0.75), vec3(0.5, 0.04, 0.05), vec3(0.04, 0.12, 0.4),
  vec3(0.25, 0.1, 0.4), vec3(0.04, 0.25, 0.17), vec3(0.2), vec3(0.55, 0.16, 0.35), vec3(0.1, 0.35, 0.5));
const vec3 HAIRS[5] = vec3[](
  vec3(0.012), vec3(0.03, 0.015, 0.008), vec3(0.09, 0.04, 0.015), vec3(0.42, 0.27, 0.08), vec3(0.22, 0.05, 0.015));

// The glow sticks of the demo's two teams, and of its champions.
const vec3 BADGES[3] = vec3[](vec3(1.0, 0.03, 0.3), vec3(0.02, 0.35, 1.0), vec3(1.0, 0.6, 0.02));
const vec3 LUMINANCE = vec3(0.2126, 0.7152, 0.0722);
// So that a badge shows in a blackout too.
const float DIMMEST_BAND = 0.3;

// One of this person's traits, from 0 to 1.
float trait(float nth) {
  return chance(floor(manner.x * 9973.0) + nth);
}

vec3 skinColour() {
  return mix(vec3(0.62, 0.38, 0.27), vec3(0.1, 0.045, 0.025), pow(trait(4.0), 1.3));
}

vec3 shirtColour() {
  return SHIRTS[int(trait(5.0) * 10.0)];
}

vec3 hairColour() {
  return HAIRS[int(pow(trait(8.0), 1.5) * 5.0)];
}

// The side of the arm that is used alone.
float leadingSide() {
  return trait(2.0) < 0.75 ? 1.0 : -1.0;
}

// Wristbands light up in waves that run out from the stage. During an emote one is white, so that it shows from afar.
vec3 wristband() {
  float wave = sin(distance(place.xy, stageAt.xy) * 0.25 - beat * PI * 0.5);
  vec3 band = mix(cool, warm, step(0.0, wave)) * (1.5 + 3.5 * wave * wave) + 0.02;
  // Rules can switch everybody's badge in every tick. So it changes only the hue, and the brightness is the limiter's.
  float brightness = mix(max(dot(band, LUMINANCE), DIMMEST_BAND), 1.5 + 1.5 * wave * wave, sticks);
  vec3 hue = manner.w < -0.5 ? BADGES[int(-0.5 - manner.w) % 3] : band;
  return mix(hue * brightness / dot(hue, LUMINANCE), vec3(8), max(manner.w, 0.0));
}

// A spot follows whoever is above the crowd: a surfer, or the band.
vec3 followSpot() {
  vec2 fromStage = place.xy - stageAt.xy;
  float isOnStage = step(dot(fromStage, stageAhead.xy), stageEdge) * step(length(fromStage), 12.0);
  return vec3(1.0, 0.85, 0.7) * max(0.7 * smoothstep(0.8, 1.6, place.z - build.z), 2.4 * isOnStage);
}
