import {
  type BufferGeometry,
  DynamicDrawUsage,
  InstancedBufferGeometry,
  InstancedInterleavedBuffer,
  InterleavedBufferAttribute,
  Mesh,
  type ShaderMaterial,
} from "three";

/** Many copies of one shape in one draw call, each with a row of numbers that its shader reads. */
export class Instances extends Mesh<InstancedBufferGeometry, ShaderMaterial> {
  readonly #rows: InstancedInterleavedBuffer;
  readonly #array: Float32Array;
  readonly #width: number;
  #filled = 0;

  /** `columns` names the shader's attributes in the order of a row, each with its size. */
  constructor(
    shape: BufferGeometry,
    material: ShaderMaterial,
    most: number,
    columns: Record<string, number>,
  ) {
    super(new InstancedBufferGeometry(), material);
    Object.assign(this.geometry, {
      index: shape.index,
      attributes: { ...shape.attributes },
      instanceCount: 0,
    });
    const width = Object.values(columns).reduce((sum, size) => sum + size, 0);
    [this.#array, this.#width] = [new Float32Array(most * width), width];
    this.#rows = new InstancedInterleavedBuffer(this.#array, width).setUsage(DynamicDrawUsage);
    let offset = 0;
    for (const [name, size] of Object.entries(columns)) {
      this.geometry.setAttribute(name, new InterleavedBufferAttribute(this.#rows, size, offset));
      offset += size;
    }
    this.frustumCulled = false;
  }

  /** Those past the most that it was made for are left out. */
  fill<Item>(items: Item[], row: (item: Item) => number[]): void {
    const fitting = items.slice(0, this.#rows.count);
    fitting.forEach((item, nth) => this.#array.set(row(item), nth * this.#width));
    this.#filled = fitting.length * this.#width;
    this.send();
  }

  /** Adds the row that starts at an index, for the next {@link Instances.send}. Says whether there was room. */
  copyRow(from: Float32Array, at: number): boolean {
    const array = this.#array;
    const start = this.#filled;
    const width = this.#width;
    if (start === array.length) return false;
    for (let nth = 0; nth < width; nth++) array[start + nth] = from[at + nth]!;
    this.#filled = start + width;
    return true;
  }

  /** As many of the first `count` rows as there is room for, in place of any that were added. */
  copyRows(from: Float32Array, count: number): void {
    this.#filled = Math.min(count * this.#width, this.#array.length);
    this.#array.set(from.subarray(0, this.#filled));
  }

  /** Has the rows that were added since the last time drawn. */
  send(): void {
    this.geometry.instanceCount = this.#filled / this.#width;
    this.#rows.clearUpdateRanges();
    this.#rows.addUpdateRange(0, Math.max(1, this.#filled));
    this.#rows.needsUpdate = true;
    this.#filled = 0;
  }
}
