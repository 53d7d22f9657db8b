varying vec3 vAt, vNormal;
varying vec2 vUv;

void main() {
  vAt = (modelMatrix * vec4(position, 1)).xyz;
  vNormal = mat3(modelMatrix) * normal;
  vUv = uv;
  gl_Position = projectionMatrix * viewMatrix * vec4(vAt, 1);
}
