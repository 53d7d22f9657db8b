varying vec2 vPoint;
varying vec3 vShirt, vHead, vSkin, vBand;
varying vec4 vHands;
varying float vPixel;

float fromArm(vec2 hand) {
  vec2 shoulder = vec2(0.19 * sign(hand.x), 1.38), arm = hand - shoulder, point = vPoint - shoulder;
  return length(point - arm * clamp(dot(point, arm) / (dot(arm, arm) + 1e-4), 0.0, 1.0));
}

void main() {
  // A wristband is kept a pixel wide, and dimmed to match, so that it does not twinkle.
  float band = clamp(0.7 * vPixel, 0.04, 0.18), shade = mix(0.12, 1.0, smoothstep(0.5, 1.65, vPoint.y));
  vec3 colour;
  if (distance(vPoint, vHands.xy) < band) colour = vBand * (0.04 / band) * (vHands.y > 1.4 ? 1.0 : 0.5);
  else if (length((vPoint - vec2(0, 1.62)) * vec2(1.15, 1)) < 0.12) colour = vHead;
  else if (vPoint.y < 1.5 && abs(vPoint.x) < min(0.12 + 0.06 * vPoint.y, 2.5 * (1.52 - vPoint.y))) colour = vShirt * shade;
  else if (min(fromArm(vHands.xy), fromArm(vHands.zw)) < 0.042) colour = vSkin * shade;
  else discard;
  gl_FragColor = vec4(colour, 1);
}
