// A shaft of light in smoke: a strip that turns about its own axis to face the camera.
attribute vec4 source; // x, y, z, length
attribute vec4 aim; // a unit vector, and how much it widens in a metre
attribute vec3 tint;
varying vec3 vAt, vTint;
varying vec4 vShape; // metres across, half the width, metres along, share of the length

void main() {
  float along = uv.y * uv.y * source.w;
  vec3 centre = source.xyz + aim.xyz * along, toEye = cameraPosition - centre;
  // A laser is kept about a pixel wide.
  float halfWidth = max(aim.w * (along + 2.5), length(toEye) * 0.0016);
  vec3 aside = cross(aim.xyz, normalize(toEye));
  vAt = centre + normalize(aside) * position.x * halfWidth;
  vTint = tint * smoothstep(0.02, 0.25, length(aside)) * smoothstep(1.0, 7.0, length(toEye));
  vShape = vec4(position.x * halfWidth, halfWidth, along, along / source.w);
  gl_Position = projectionMatrix * viewMatrix * vec4(vAt, 1);
}
