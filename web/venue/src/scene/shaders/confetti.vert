// Scraps of foil that fall in front of the stage. Their number is all that tells them apart.
varying vec3 vColour;

void main() {
  float seed = float(gl_InstanceID), fallen = fract(chance(seed) + beat / 32.0), spin = beat * 2.5 + seed;
  vec3 aside = vec3(stageAhead.y, -stageAhead.x, 0);
  vec3 at = stageAt + aside * (chance(seed + 0.3) - 0.5) * 44.0 + stageAhead * (2.0 + chance(seed + 0.6) * 30.0);
  at += vec3(0.4 * sin(spin * 0.4), 0.4 * cos(spin * 0.3), 0);
  at.z = 15.0 * (1.0 - fallen);
  float size = 0.04 * smoothstep(0.5, 1.0, drive) * smoothstep(2.0, 6.0, distance(at, cameraPosition));
  at += size * (position.x * vec3(cos(spin), sin(spin), 0) + position.y * 0.6 * vec3(0, cos(spin * 0.7), sin(spin * 0.7)));
  vColour = mix(mix(warm, cool, step(0.5, chance(seed + 0.9))), vec3(1), 0.3) * (0.35 + 2.0 * pow(abs(sin(spin)), 12.0));
  gl_Position = projectionMatrix * viewMatrix * vec4(at, 1);
}
