package holdfast;

/**
 * How far a store has durably got.
 *
 * @param store the same for as long as the store exists
 * @param position only rises, unless the store is put back
 */
public record HighWater(long store, long position) {}
