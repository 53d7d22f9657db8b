// The light of the show, which every surface shares. `lighting.ts` sets it.
uniform float beat;
uniform float danceBeat;
uniform float pulse;
uniform float drive;
uniform float blinder;
uniform float sticks;
uniform vec3 warm;
uniform vec3 cool;
uniform vec3 stageAt;
uniform vec3 stageAhead;
uniform float stageEdge;
uniform float pixelAngle;
uniform vec3 spotAt[SPOTS];
uniform vec3 spotAim[SPOTS];
uniform vec3 spotColour[SPOTS];

const float PI = 3.14159265;

float chance(float seed) {
  seed = fract(seed * 0.1031);
  seed *= seed + 33.33;
  return fract(seed * (seed + seed));
}

float chance(vec2 seed) {
  vec3 mixed = fract(seed.xyx * 0.1031);
  mixed += dot(mixed, mixed.yzx + 33.33);
  return fract((mixed.x + mixed.y) * mixed.z);
}

float noise(vec2 at) {
  vec2 cell = floor(at), share = smoothstep(0.0, 1.0, fract(at));
  float low = mix(chance(cell), chance(cell + vec2(1, 0)), share.x);
  return mix(low, mix(chance(cell + vec2(0, 1)), chance(cell + 1.0), share.x), share.y);
}

// 1 below `edge`, and 0 above it, blended over `soft` to either side.
float below(float value, float edge, float soft) {
  return 1.0 - smoothstep(edge - soft, edge + soft, value);
}

vec3 spotlight(vec3 at) {
  vec3 sum = vec3(0);
  for (int nth = 0; nth < SPOTS; nth++) {
    sum += spotColour[nth] * smoothstep(0.988, 0.997, dot(normalize(at - spotAt[nth]), spotAim[nth]));
  }
  return sum;
}

// The glow of smoke in the air, seen along a way. It is brightest toward the stage.
vec3 haze(vec3 way) {
  float toward = max(0.0, dot(way, normalize(stageAt - cameraPosition)));
  return vec3(0.004, 0.004, 0.014) + (cool * 0.03 + warm * 0.035 * pow(toward, 8.0)) * (0.2 + pow(toward, 3.0));
}

vec3 fogged(vec3 colour, vec3 at) {
  vec3 way = at - cameraPosition;
  return mix(haze(normalize(way)), colour, exp(-length(way) * 0.009 / (1.0 + cameraPosition.z / 30.0)));
}

// Two washes from the stage's corners, which mostly show as rims, and a dim fill from the towers behind.
vec3 lit(vec3 albedo, vec3 at, vec3 normal, vec3 spots) {
  vec3 eye = normalize(cameraPosition - at), aside = vec3(stageAhead.y, -stageAhead.x, 0) * 17.0;
  vec3 left = normalize(stageAt + aside + vec3(0, 0, 7) - at), right = normalize(stageAt - aside + vec3(0, 0, 7) - at);
  float reach = (0.75 + 0.5 * pulse) / (1.0 + pow(distance(at, stageAt) / 55.0, 2.0));
  vec3 wash = warm * max(0.0, dot(normal, left)) + cool * max(0.0, dot(normal, right));
  wash += vec3(1.0, 0.62, 0.3) * 0.35 * blinder * max(0.0, dot(normal, left + right));
  float rim = pow(1.0 - max(0.0, dot(normal, eye)), 3.0);
  vec3 fill = mix(vec3(0.05, 0.055, 0.12), cool, 0.04) * (0.9 + 0.6 * normal.z + 0.6 * dot(normal, stageAhead));
  // Floodlights take over where the stage's light gives out.
  fill += vec3(0.34, 0.27, 0.24) * smoothstep(45.0, 85.0, distance(at, stageAt)) * (0.6 + 0.4 * normal.z);
  vec3 above = spots * max(0.0, 0.45 + 0.55 * normal.z);
  return albedo * (fill + wash * reach * 1.3 + above * 1.6) + (wash * reach + above) * (0.02 + 0.75 * rim);
}
