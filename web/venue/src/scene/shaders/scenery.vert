uniform mat3 mapMatrix;
varying vec3 vAt, vTint;
varying vec2 vUv;

void main() {
  vec4 at = vec4(position, 1);
#ifdef USE_INSTANCING
  at = instanceMatrix * at;
#endif
  vTint = vec3(1);
#if defined(USE_COLOR) || defined(USE_COLOR_ALPHA)
  vTint = color.rgb;
#endif
  vAt = (modelMatrix * at).xyz;
  vUv = (mapMatrix * vec3(uv, 1)).xy;
  gl_Position = projectionMatrix * viewMatrix * vec4(vAt, 1);
}
