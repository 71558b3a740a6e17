package org.payledger.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.ThrowInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.payledger.ledger.model.Hashes;

/**
 * A digest of the code that decides whether a record's constructor throws, with all of our own methods that it calls.
 * It leaves out names of our methods and the wording of messages.
 */
final class ConstructorChecks {
    private final List<String> steps = new ArrayList<>();
    private final Set<String> visited = new HashSet<>();

    private ConstructorChecks() {}

    /** Empty if the constructor refuses nothing. */
    static Optional<String> of(Class<?> type) {
        var checks = new ConstructorChecks();
        checks.visit(type.getName().replace('.', '/'), ConstantDescs.INIT_NAME,
                MethodTypeDesc.of(ConstantDescs.CD_void, Stream.of(type.getRecordComponents())
                        .map(part -> part.getType().describeConstable().orElseThrow()).toList()));
        return Optional.of(checks.steps).filter(steps -> steps.contains(Opcode.ATHROW.name())).map(
                steps -> HexFormat.of().formatHex(Hashes.sha256().digest(steps.toString().getBytes(UTF_8)), 0, 6));
    }

    private void visit(String owner, String name, MethodTypeDesc type) {
        if (!visited.add(owner + name + type)) return;
        try (InputStream file = Objects.requireNonNull(getClass().getResourceAsStream("/" + owner + ".class"))) {
            for (MethodModel method : ClassFile.of().parse(file.readAllBytes()).methods()) {
                String found = method.methodName().stringValue();
                boolean itself = found.equals(name) && method.methodTypeSymbol().equals(type);
                if (itself || found.startsWith("lambda$" + name.replace(ConstantDescs.INIT_NAME, "new") + "$"))
                    method.code().ifPresent(code -> code.forEach(this::note));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void note(CodeElement element) {
        switch (element) {
            case InvokeInstruction call when call.owner().asInternalName().startsWith("org/payledger/") -> {
                steps.add("call");
                visit(call.owner().asInternalName(), call.name().stringValue(), call.typeSymbol());
            }
            case InvokeInstruction call -> steps.add(call.name().stringValue());
            // Text with a space in it is a message.
            case ConstantInstruction constant ->
                steps.add(String.valueOf(constant.constantValue()).replaceAll(".* .*", ""));
            case FieldInstruction field when field.opcode() != Opcode.PUTFIELD -> steps.add(field.name().stringValue());
            case LoadInstruction load -> steps.add("load " + load.slot());
            case BranchInstruction branch -> steps.add(branch.opcode().name());
            case OperatorInstruction operator -> steps.add(operator.opcode().name());
            case ThrowInstruction thrown -> steps.add(thrown.opcode().name());
            default -> {
            }
        }
    }
}
