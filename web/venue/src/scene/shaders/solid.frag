uniform vec3 albedo;
varying vec3 vAt, vNormal;

void main() {
  vec3 normal = normalize(vNormal);
  vec3 spill = mix(cool, warm, 0.5 + 0.5 * sin(vAt.x * 0.3 + vAt.z * 0.2)) * (0.5 + 0.3 * pulse + blinder);
  float near = 1.0 / (1.0 + pow(distance(vAt, stageAt) / 30.0, 2.0));
  float facing = 0.55 - 0.35 * normal.z + 0.25 * dot(normal, stageAhead);
  gl_FragColor = vec4(fogged(albedo * (vec3(0.06, 0.06, 0.12) + spill * near * facing), vAt), 1);
}
