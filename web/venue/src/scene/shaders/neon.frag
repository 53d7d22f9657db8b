// Tubes of light, along which the beat runs.
varying vec3 vAt;
varying vec2 vUv;

void main() {
  float chase = pow(fract(abs(vUv.x - 0.5) * 3.0 - beat * 0.5 + vAt.y * 0.1), 3.0);
  gl_FragColor = vec4(fogged(mix(cool * 1.3, warm * 3.0 + 0.5, chase), vAt), 1);
}
