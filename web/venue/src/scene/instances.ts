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
    this.#rows = new InstancedInterleavedBuffer(new Float32Array(most * width), width).setUsage(
      DynamicDrawUsage,
    );
    let offset = 0;
    for (const [name, size] of Object.entries(columns)) {
      this.geometry.setAttribute(name, new InterleavedBufferAttribute(this.#rows, size, offset));
      offset += size;
    }
    this.frustumCulled = false;
  }

  /** Those past the most that it was made for are left out. */
  fill<Item>(items: Item[], row: (item: Item) => number[]): void {
    const { array, stride } = this.#rows;
    const count = (this.geometry.instanceCount = Math.min(items.length, this.#rows.count));
    for (let nth = 0; nth < count; nth++) array.set(row(items[nth]!), nth * stride);
    this.#rows.clearUpdateRanges();
    this.#rows.addUpdateRange(0, Math.max(1, count) * stride);
    this.#rows.needsUpdate = true;
  }
}
