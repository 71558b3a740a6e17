package org.payledger.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The same records as two releases declare them. */
final class AdditionsTest {
    private record OldInner(long number) {}

    private record OldOuter(OldInner inner, String text) {}

    private record OldList(List<OldOuter> items, int last) {}

    private record Inner(long number, @Since(value = 5, ignorable = true) @Nullable String hint) {}

    private record Outer(Inner inner, String text, @Since(5) @Nullable Long first,
            @Since(value = 6, ignorable = true) @Nullable String hint, @Since(7) @Nullable List<Inner> third) {}

    private record NewList(List<Outer> items, int last) {}

    @Since(6)
    private record Novel() {}

    private record Hashed(@Fixed long hash, @Since(5) @Nullable String text) {}

    private static final Codec<OldList> OLD = Codec.of(OldList.class);
    private static final Codec<NewList> NEW = Codec.of(NewList.class);
    /** The varint of 64 starts with the same byte as a block. */
    private static final OldList EARLIER = new OldList(
            List.of(new OldOuter(new OldInner(64), "a"), new OldOuter(new OldInner(64), "a")), 9);

    @Test
    void aValueWithoutAdditionsKeepsItsBytes() {
        NewList plain = twice(null, null, null, null);
        assertThat(NEW.encode(plain)).isEqualTo(OLD.encode(EARLIER));
        assertThat(NEW.decode(OLD.encode(EARLIER))).isEqualTo(plain);
        assertThat(NEW.versionOf(plain)).isZero();
    }

    @Test
    void anEarlierReleasePassesOverOnlyWhatIsIgnorable() {
        for (int present = 0; present < 16; present++) {
            boolean first = (present & 1) != 0;
            boolean third = (present & 2) != 0;
            NewList value = twice((present & 4) == 0 ? null : "in", first ? Long.valueOf(0) : null,
                    (present & 8) == 0 ? null : "out", third ? List.of(new Inner(1, "deep")) : null);
            byte[] bytes = NEW.encode(value);

            assertThat(NEW.decode(bytes)).isEqualTo(value);
            assertThat(NEW.versionOf(value)).isEqualTo(third ? 7 : first ? 5 : 0);
            if (first || third) assertThatThrownBy(() -> OLD.decode(bytes)).isInstanceOf(LaterFormat.class);
            else
                assertThat(OLD.decode(bytes)).isEqualTo(EARLIER);
        }
    }

    @Test
    void aNewRecordNeedsItsVersion() {
        assertThat(Codec.of(Novel.class).versionOf(new Novel())).isEqualTo(6);
    }

    @Test
    void aRecordThatCanStartWithAnyBytesGainsNothing() {
        assertThatThrownBy(() -> Codec.of(Hashed.class)).hasMessageContaining("cannot gain text");
    }

    private static NewList twice(@Nullable String innerHint, @Nullable Long first, @Nullable String hint,
            @Nullable List<Inner> third) {
        Outer item = new Outer(new Inner(64, innerHint), "a", first, hint, third);
        return new NewList(List.of(item, item), 9);
    }
}
