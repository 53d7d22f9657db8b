varying vec3 vAt, vNormal, vAlbedo, vLight;
varying vec3 vShown;

void main() {
  if (vShown.x < 0.999 * fract(52.9829 * fract(dot(gl_FragCoord.xy, vec2(0.067111, 0.005837))))) discard;
  // Little light gets down between the bodies of a crowd.
  float shade = mix(0.12 + 0.4 * vShown.y, 1.0, smoothstep(0.5, 1.65, vShown.z));
  vec3 colour = vAlbedo.r < 0.0 ? vLight : lit(vAlbedo, vAt, normalize(vNormal), vLight) * shade;
#ifdef HIDDEN
  gl_FragColor = vec4(0.16, 0.1, 0.01, 1);
#else
  gl_FragColor = vec4(fogged(colour, vAt), 1);
#endif
}
