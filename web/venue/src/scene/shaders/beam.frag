varying vec3 vAt, vTint;
varying vec4 vShape;

void main() {
  float across = vShape.x / vShape.y, left = max(0.0, 1.0 - vShape.w);
  float smoke = 0.55 + 0.7 * noise(vAt.xz * 0.3 + vAt.y * 0.15 - beat * 0.12);
  float strength = max(0.0, 1.0 - across * across) * left * left * (0.22 + 1.0 / (1.0 + vShape.z * 0.45));
  gl_FragColor = vec4(vTint * strength * smoke * smoothstep(1.0, 3.5, vAt.z), 1);
}
