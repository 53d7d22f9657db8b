// The video walls. Each shows one of three pictures, from -1 to 1 in height.
uniform float aspect;
uniform float rows;
uniform float picture;
uniform sampler2D wordmark;
varying vec3 vAt;
varying vec2 vUv;

// The sun, going down over water.
vec3 sunset(vec2 at) {
  float horizon = -0.62, radius = 0.92 + 0.03 * pulse;
  vec2 fromSun = at - vec2(0, horizon + 0.5);
  if (at.y < horizon) {
    float depth = 0.25 / (horizon - at.y + 0.06), ripple = noise(vec2(at.x * depth * 2.5, depth * 9.0 + beat));
    return cool * 0.1 * ripple + warm * smoothstep(0.35, 0.8, ripple) * below(abs(at.x), 0.7, 0.5);
  }
  float slat = step(0.45 - fromSun.y * 1.3 - 0.25, fract(at.y * 9.0 + beat * 0.5));
  float rays = step(0.0, sin(atan(fromSun.y, fromSun.x) * 18.0 + beat * PI * 0.25));
  float rings = pow(fract(length(fromSun) * 1.2 - beat * 0.5), 5.0);
  vec3 sky = cool * (0.05 + 0.16 * rays + 0.6 * rings * drive) + warm * 0.3 * exp(-2.2 * length(fromSun) + 1.0);
  vec3 sun = mix(warm, vec3(1.0, 0.7, 0.2), smoothstep(-0.2, 1.0, fromSun.y)) * 0.95;
  return mix(sky, sun, below(length(fromSun), radius, 0.01) * slat);
}

vec3 meter(vec2 at) {
  float column = floor(at.x * 9.0), level = noise(vec2(column * 3.1, beat * 2.0)) * (0.8 + 0.7 * pulse) + 0.25;
  float isOn = step(at.y + 1.0, level * 1.3) * step(0.22, fract(at.x * 9.0)) * step(0.3, fract(at.y * 14.0));
  return cool * 0.04 + mix(cool, warm, smoothstep(-0.7, 0.5, at.y)) * isOn * 1.1;
}

vec3 name(vec2 at) {
  return vec3(1.5, 1.4, 1.3) * texture2D(wordmark, vec2(at.x / aspect, at.y) * 0.5 + 0.5).r;
}

void main() {
  vec2 at = (vUv * 2.0 - 1.0) * vec2(aspect, 1), diode = at * rows * 0.5;
  vec3 colour = picture < 0.5 ? sunset(at) : picture < 1.5 ? meter(at) : name(at);
  // Single diodes show only from close by, where they would not shimmer.
  float dots = 1.5 * below(length(fract(diode) - 0.5), 0.42, 0.12);
  colour *= mix(dots, 0.85, smoothstep(0.12, 0.3, fwidth(diode.y)));
  gl_FragColor = vec4(fogged(colour, vAt), 1);
}
