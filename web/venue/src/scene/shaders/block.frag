// A block or barrier: pale steel, with luminous tape along its edges, so that it shows where no lamp reaches.
varying vec3 vAt, vNormal;
varying vec2 vUv;

const float TAPE_METRES = 0.04;

void main() {
  // A box's faces each run from 0 to 1. How fast that changes on the screen, against the place, gives their size.
  vec2 across = dFdx(vUv), up = dFdy(vUv);
  vec3 alongU = dFdx(vAt) * up.y - dFdy(vAt) * across.y, alongV = dFdy(vAt) * across.x - dFdx(vAt) * up.x;
  vec2 size = vec2(length(alongU), length(alongV)) / max(abs(across.x * up.y - across.y * up.x), 1e-20);
  vec2 toEdge = min(vUv, 1.0 - vUv) * size;
  float tape = below(min(toEdge.x, toEdge.y), TAPE_METRES, 0.005 + pixelAngle * distance(vAt, cameraPosition));

  vec3 normal = normalize(vNormal);
  float reach = 1.0 / (1.0 + pow(distance(vAt, stageAt) / 30.0, 2.0));
  vec3 steel = vec3(0.03, 0.032, 0.045) * (1.0 - 0.3 * normal.z + 0.25 * normal.x);
  steel += (warm + cool) * 0.012 * reach + 0.1 * spotlight(vAt);
  gl_FragColor = vec4(fogged(mix(steel, vec3(0.5, 0.33, 0.05), tape), vAt), 1);
}
