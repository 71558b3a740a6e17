package org.payledger.codec;

import static java.lang.classfile.ClassFile.ACC_FINAL;
import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.classfile.ClassFile.ACC_STATIC;
import static java.lang.constant.ConstantDescs.BSM_CLASS_DATA_AT;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;
import static java.lang.constant.ConstantDescs.DEFAULT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.DynamicConstantDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup.ClassOption;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Generates a record's {@link Coder}: the class that one would write by hand, which for
 * {@code record Link(long epoch, Counters counters)} is
 *
 * <pre>
 * static final Coder counters = ...;
 * void write(Encoder out, Object v) { out.writeLong(((Link) v).epoch()); counters.write(out, ((Link) v).counters()); }
 * Object read(Decoder in) { return new Link(in.readLong(), (Counters) counters.read(in)); }
 * </pre>
 */
final class RecordCoders {
    private static final ClassDesc CODER = describe(Coder.class);
    private static final ClassDesc ENCODER = describe(Encoder.class);
    private static final ClassDesc DECODER = describe(Decoder.class);
    private static final MethodTypeDesc WRITE = MethodTypeDesc.of(CD_void, ENCODER, CD_Object);
    private static final MethodTypeDesc READ = MethodTypeDesc.of(CD_Object, DECODER);
    /** No component can have this name. */
    private static final String ADDITIONS = "@additions";
    /** What the names of the {@link Encoder}'s and {@link Decoder}'s methods for a type end with. */
    private static final Map<Class<?>, String> SCALARS = Map.of(long.class, "Long", int.class, "Int", boolean.class,
            "Boolean", String.class, "String", byte[].class, "Bytes", Exact.class, "Exact");

    /** @param scalar null if the component has a coder, which is then in a field of the same name */
    private record Part(String name, ClassDesc type, @Nullable String scalar) {}

    private final ClassDesc target;
    private final ClassDesc generated;
    private final List<Part> parts = new ArrayList<>();
    private final List<Coder> coders = new ArrayList<>();
    /** Whether the last part is {@link Added}, and so is written with the first. */
    private final boolean extended;
    /** The {@link Since} components, which are not among the parts. */
    private final List<Part> additions = new ArrayList<>();
    private final boolean hasAdditions;
    private final int level;

    private RecordCoders(Class<?> type) {
        target = describe(type);
        generated = ClassDesc.of(type.getName() + "$Coder");
        for (RecordComponent component : type.getRecordComponents()) {
            if (component.isAnnotationPresent(Since.class)) {
                additions.add(new Part(component.getName(), describe(component.getType()), null));
                continue;
            }
            String scalar = component.isAnnotationPresent(Fixed.class) ? "Fixed" : SCALARS.get(component.getType());
            if (component.getAnnotatedType().isAnnotationPresent(Nullable.class)) scalar = null;
            if (scalar == null) coders.add(Coders.of(component.getAnnotatedType()));
            parts.add(new Part(component.getName(), describe(component.getType()), scalar));
        }
        extended = !parts.isEmpty() && type.getRecordComponents()[parts.size() - 1].isAnnotationPresent(Added.class);
        level = Additions.levelOf(type);
        hasAdditions = !additions.isEmpty() || type.isAnnotationPresent(Since.class);
        if (hasAdditions) coders.add(new Additions(type));
    }

    /** The class is the record's nestmate, so the record may be private. */
    static Coder generate(Class<?> type) {
        RecordCoders plan = new RecordCoders(type);
        try {
            return MethodHandles.privateLookupIn(type, MethodHandles.lookup())
                    .defineHiddenClassWithClassData(ClassFile.of().build(plan.generated, plan::build), plan.coders,
                            true,
                            ClassOption.NESTMATE)
                    .lookupClass().asSubclass(Coder.class).getConstructor().newInstance();
        } catch (ReflectiveOperationException | IllegalArgumentException e) {
            // This may run within a read, which would take the latter for bad input.
            throw new IllegalStateException("no encoding for " + type, e);
        }
    }

    private void build(ClassBuilder type) {
        type.withFlags(ACC_PUBLIC | ACC_FINAL).withSuperclass(CODER);
        fields().forEach(name -> type.withField(name, CODER, ACC_STATIC | ACC_FINAL));
        type.withMethodBody(CLASS_INIT_NAME, MTD_void, ACC_STATIC, this::initialise)
                .withMethodBody(INIT_NAME, MTD_void, ACC_PUBLIC,
                        code -> code.aload(0).invokespecial(CODER, INIT_NAME, MTD_void).return_())
                .withMethodBody("write", WRITE, ACC_PUBLIC, this::write)
                .withMethodBody("read", READ, ACC_PUBLIC, this::read);
    }

    /** The names of the fields that hold the coders, in their order. */
    private List<String> fields() {
        return Stream.concat(parts.stream().filter(part -> part.scalar == null).map(Part::name),
                hasAdditions ? Stream.of(ADDITIONS) : Stream.empty()).toList();
    }

    private void initialise(CodeBuilder code) {
        int index = 0;
        for (String name : fields()) {
            code.ldc(DynamicConstantDesc.ofNamed(BSM_CLASS_DATA_AT, DEFAULT_NAME, CODER, index++))
                    .putstatic(generated, name, CODER);
        }
        code.return_();
    }

    private void write(CodeBuilder code) {
        if (!additions.isEmpty()) writeAdditions(code);
        if (extended) {
            code.aload(1);
            for (Part part : List.of(parts.getFirst(), parts.getLast())) {
                code.aload(2).checkcast(target).invokevirtual(target, part.name, MethodTypeDesc.of(part.type))
                        .conversion(TypeKind.from(part.type), TypeKind.LONG);
            }
            code.invokevirtual(ENCODER, "writeWithAdded", MethodTypeDesc.of(CD_void, CD_long, CD_long));
        }
        for (Part part : extended ? parts.subList(1, parts.size() - 1) : parts) {
            if (part.scalar == null) code.getstatic(generated, part.name, CODER);
            code.aload(1).aload(2).checkcast(target).invokevirtual(target, part.name, MethodTypeDesc.of(part.type));
            if (part.scalar == null) {
                code.invokevirtual(CODER, "write", WRITE);
            } else {
                code.invokevirtual(ENCODER, "write" + part.scalar, MethodTypeDesc.of(CD_void, part.type));
            }
        }
        code.return_();
    }

    /** Most values have none, and are spared the reflection by which {@link Additions} finds them. */
    private void writeAdditions(CodeBuilder code) {
        Label some = code.newLabel();
        Label done = code.newLabel();
        for (Part part : additions) {
            code.aload(2).checkcast(target).invokevirtual(target, part.name, MethodTypeDesc.of(part.type))
                    .ifnonnull(some);
        }
        code.goto_(done).labelBinding(some).getstatic(generated, ADDITIONS, CODER).aload(1).aload(2)
                .invokevirtual(CODER, "write", WRITE).labelBinding(done);
    }

    private void read(CodeBuilder code) {
        int added = code.allocateLocal(TypeKind.REFERENCE);
        if (hasAdditions) {
            code.getstatic(generated, ADDITIONS, CODER).aload(1).invokevirtual(CODER, "read", READ)
                    .checkcast(CD_Object.arrayType()).astore(added);
        } else if (level != Additions.CLOSED) {
            code.aload(1).loadConstant(level).iconst_0()
                    .invokevirtual(DECODER, "readAdditions", MethodTypeDesc.of(DECODER, CD_int, CD_int)).pop();
        }
        // An object that is made after its components needs no clearing first.
        int[] slots = new int[parts.size()];
        for (int i = 0; i < slots.length - (extended ? 1 : 0); i++) {
            Part part = parts.get(i);
            if (part.scalar == null) {
                code.getstatic(generated, part.name, CODER).aload(1).invokevirtual(CODER, "read", READ)
                        .checkcast(part.type);
            } else {
                code.aload(1).invokevirtual(DECODER, "read" + part.scalar, MethodTypeDesc.of(part.type));
            }
            slots[i] = code.allocateLocal(TypeKind.from(part.type));
            code.storeLocal(TypeKind.from(part.type), slots[i]);
            if (i == 0 && extended) slots[slots.length - 1] = readAdded(code, TypeKind.from(part.type), slots[0]);
        }
        code.new_(target).dup();
        for (int i = 0; i < slots.length; i++)
            code.loadLocal(TypeKind.from(parts.get(i).type), slots[i]);
        for (int i = 0; i < additions.size(); i++)
            code.aload(added).loadConstant(i).aaload().checkcast(additions.get(i).type);
        List<ClassDesc> types = Stream.concat(parts.stream(), additions.stream()).map(Part::type).toList();
        code.invokespecial(target, INIT_NAME, MethodTypeDesc.of(CD_void, types)).areturn();
    }

    /** Reads the added component into a new slot, and undoes the complement of the first one. */
    private static int readAdded(CodeBuilder code, TypeKind kind, int first) {
        int added = code.allocateLocal(TypeKind.LONG);
        code.aload(1).loadLocal(kind, first).conversion(kind, TypeKind.LONG)
                .invokevirtual(DECODER, "readAdded", MethodTypeDesc.of(CD_long, CD_long)).lstore(added);
        code.loadLocal(kind, first).conversion(kind, TypeKind.LONG).dup2().bipush(Long.SIZE - 1).lshr().lxor()
                .conversion(TypeKind.LONG, kind).storeLocal(kind, first);
        return added;
    }

    private static ClassDesc describe(Class<?> type) {
        return type.describeConstable().orElseThrow();
    }
}
