import type { Camera } from "./camera";
import { sharpen } from "./dom";

const BODY_METRES = 0.38;
const SMALLEST_DOT_PX = 2;

const VERTICES = `#version 300 es
layout(location = 0) in vec2 place;
layout(location = 1) in vec4 colour;
uniform vec2 centre, scale;
uniform mediump float size;
out vec4 tint;
void main() {
  gl_Position = vec4((place - centre) * scale, 0, 1);
  gl_PointSize = size + 1.0;
  tint = colour;
}`;

const FRAGMENTS = `#version 300 es
precision mediump float;
uniform float size;
in vec4 tint;
out vec4 pixel;
void main() {
  float inside = size / 2.0 - length(gl_PointCoord - 0.5) * (size + 1.0);
  pixel = vec4(tint.rgb, 1) * tint.a * clamp(inside + 0.5, 0.0, 1.0);
}`;

/** A full house in one draw call. */
export class Dots {
  private readonly program: WebGLProgram;
  private readonly places: WebGLBuffer;
  private readonly colours: WebGLBuffer;

  static on(canvas: HTMLCanvasElement): Dots | undefined {
    const gl = canvas.getContext("webgl2", { antialias: false, depth: false });
    return gl ? new Dots(canvas, gl) : undefined;
  }

  private constructor(
    private readonly canvas: HTMLCanvasElement,
    private readonly gl: WebGL2RenderingContext,
  ) {
    this.program = gl.createProgram();
    this.compile(gl.VERTEX_SHADER, VERTICES);
    this.compile(gl.FRAGMENT_SHADER, FRAGMENTS);
    gl.linkProgram(this.program);
    gl.useProgram(this.program);
    gl.enable(gl.BLEND);
    gl.blendFunc(gl.ONE, gl.ONE_MINUS_SRC_ALPHA);
    this.places = this.attribute(0, 2, gl.FLOAT);
    this.colours = this.attribute(1, 4, gl.UNSIGNED_BYTE);
  }

  draw(camera: Camera, places: Float32Array, colours: Uint8Array) {
    const { gl, canvas } = this;
    const uniform = (name: string) => gl.getUniformLocation(this.program, name);
    const pixels = camera.pixelsPerMetre * devicePixelRatio;
    sharpen(canvas);
    gl.viewport(0, 0, canvas.width, canvas.height);
    gl.uniform2f(uniform("centre"), ...camera.centre);
    gl.uniform2f(uniform("scale"), (2 * pixels) / canvas.width, (2 * pixels) / canvas.height);
    gl.uniform1f(uniform("size"), Math.max(BODY_METRES * pixels, SMALLEST_DOT_PX * devicePixelRatio));
    this.upload(this.places, places);
    this.upload(this.colours, colours);
    gl.clear(gl.COLOR_BUFFER_BIT);
    gl.drawArrays(gl.POINTS, 0, places.length / 2);
  }

  private compile(kind: GLenum, source: string) {
    const shader = this.gl.createShader(kind)!;
    this.gl.shaderSource(shader, source);
    this.gl.compileShader(shader);
    this.gl.attachShader(this.program, shader);
  }

  private attribute(location: number, size: number, type: GLenum) {
    const buffer = this.gl.createBuffer();
    this.gl.bindBuffer(this.gl.ARRAY_BUFFER, buffer);
    this.gl.enableVertexAttribArray(location);
    this.gl.vertexAttribPointer(location, size, type, true, 0, 0);
    return buffer;
  }

  private upload(buffer: WebGLBuffer, values: ArrayBufferView) {
    this.gl.bindBuffer(this.gl.ARRAY_BUFFER, buffer);
    this.gl.bufferData(this.gl.ARRAY_BUFFER, values, this.gl.STREAM_DRAW);
  }
}
