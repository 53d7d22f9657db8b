attribute vec4 source; // x, y, z, radius
attribute vec3 tint;
varying vec3 vTint;
varying vec2 vFromMiddle;

void main() {
  vTint = tint;
  vFromMiddle = position.xy;
  // It is brought forward, so that it is not cut off by the lamp that it stands for.
  vec3 at = source.xyz + normalize(cameraPosition - source.xyz) * min(source.w, 1.0);
  gl_Position = projectionMatrix * (viewMatrix * vec4(at, 1) + vec4(position.xy * source.w, 0, 0));
}
