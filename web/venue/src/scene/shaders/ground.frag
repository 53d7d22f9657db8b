// Wet paving, and the harbour beyond the walls. Both mirror the stage as a streak.
uniform vec2 size;
varying vec3 vAt;

void main() {
  vec3 way = normalize(vAt - cameraPosition);
  bool isPaved = all(greaterThan(vAt.xy, vec2(-12))) && all(lessThan(vAt.xy, size + 12.0));
  vec2 slab = vAt.xy / vec2(1.2, 0.8);
  slab.x += 0.5 * floor(slab.y);
  vec2 toJoint = 0.5 - abs(fract(slab) - 0.5);
  float joint = below(min(toJoint.x, toJoint.y), 0.015, 0.01) * exp(-distance(vAt, cameraPosition) * 0.06);
  vec3 albedo = vec3(isPaved ? (0.07 + 0.04 * chance(floor(slab))) * (1.0 - 0.7 * joint) : 0.004);

  float wet = isPaved ? noise(vAt.xy * 0.5) * (1.0 - joint) : noise(vAt.xy * vec2(0.2, 0.9) + beat * 0.2);
  float streak = pow(max(0.0, dot(reflect(way, vec3(0, 0, 1)), normalize(stageAt - vAt))), 14.0);
  float reach = 1.0 / (1.0 + pow(distance(vAt, stageAt) / 45.0, 2.0));
  vec3 light = vec3(0.07, 0.075, 0.15) + (warm + cool) * 0.16 * reach + spotlight(vAt) * 1.5;
  gl_FragColor = vec4(fogged(albedo * light + mix(cool, warm, streak) * streak * wet * 0.16 * sqrt(reach), vAt), 1);
}
