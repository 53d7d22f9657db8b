// Stars, low cloud, and the town across the water.
varying vec3 vAt;

vec3 withTowers(vec3 behind, vec2 at, float count, float tallest, float dim) {
  float tower = floor(at.x * count), district = noise(vec2(tower / count * 14.0, count));
  if (at.y > tallest * (0.15 + district * pow(chance(tower + count), 2.0))) return behind;
  vec2 pane = at * vec2(count * 7.0, 330.0);
  float isLit = step(0.78, chance(floor(pane))) * step(0.35, fract(pane.x)) * step(0.45, fract(pane.y));
  return behind * 0.45 + mix(vec3(1.0, 0.6, 0.25), vec3(0.5, 0.75, 1.0), chance(tower)) * isLit * dim;
}

void main() {
  vec3 way = normalize(vAt - cameraPosition);
  vec2 at = vec2(atan(way.y, way.x) / (2.0 * PI) + 0.5, way.z), overhead = way.xy / (abs(way.z) + 0.25);
  float cloud = noise(overhead * 1.6 + beat * 0.01) * 0.65 + noise(overhead * 4.5) * 0.35;
  vec3 colour = haze(way) * (0.35 + 0.9 * cloud) + vec3(0.035, 0.014, 0.04) * exp(-max(0.0, way.z) * 7.0);

  vec2 field = overhead * 60.0;
  float star = step(0.985, chance(floor(field))) * below(length(fract(field) - 0.5), 0.07, 0.06);
  colour += star * smoothstep(0.1, 0.4, way.z) * (1.0 - cloud);
  colour = withTowers(withTowers(colour, at, 190.0, 0.13, 0.12), at, 120.0, 0.08, 0.3);
  gl_FragColor = vec4(way.z < 0.0 ? haze(way) : colour, 1);
}
