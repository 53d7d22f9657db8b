varying vec3 vTint;
varying vec2 vFromMiddle;

void main() {
  float away = length(vFromMiddle), halo = max(0.0, 1.0 - away);
  gl_FragColor = vec4(vTint * halo * halo * halo * 0.6 + (vTint + vTint.g * 0.4 + vTint.b * 0.2) * below(away, 0.13, 0.06) * 3.0, 1);
}
