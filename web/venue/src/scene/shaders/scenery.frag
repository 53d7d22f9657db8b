// An imported scene in the show's light. Normals come from the faces, as a file need not have any.
uniform vec3 albedo;
uniform sampler2D map;
uniform bool hasMap;
varying vec3 vAt, vTint;
varying vec2 vUv;

void main() {
  vec3 normal = normalize(cross(dFdx(vAt), dFdy(vAt)));
  float reach = 1.0 / (1.0 + pow(distance(vAt, stageAt) / 45.0, 2.0));
  float facing = 0.35 + 0.65 * max(0.0, dot(normal, normalize(stageAt - vAt)));
  vec3 sky = vec3(0.03, 0.033, 0.065) * (1.0 + 0.5 * normal.z + 0.2 * normal.x);
  vec3 light = sky + (warm + cool) * (0.1 + 0.04 * pulse) * reach * facing + 0.4 * spotlight(vAt);
  // From above no riser shows, so each height has a shade of its own.
  light *= 1.2 + 0.3 * sin(vAt.z * 5.6);
  vec3 paint = albedo * vTint * (hasMap ? texture2D(map, vUv).rgb : vec3(1));
  // Even a black wall must show.
  gl_FragColor = vec4(fogged(max(paint, 0.03) * light, vAt), 1);
}
