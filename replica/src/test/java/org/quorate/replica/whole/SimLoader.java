package org.quorate.replica.whole;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.AccessFlags;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Label;
import java.lang.classfile.MethodBuilder;
import java.lang.classfile.MethodElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.AccessFlag;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * Loads the nodes' classes again, with {@link SimJdk} in place of the JDK, so that the product
 * needs no seam. It puts {@link SimMonitors} in place of their monitors, which the JDK's own
 * threads hand over.
 */
final class SimLoader extends ClassLoader {
  /** The other modules keep no time and start no thread for a node, and are shared. */
  private static final Pattern OWN =
      Pattern.compile(
          "org\\.quorate\\.(replica(?!\\.whole\\.SimElection)|boardclient|voter|authority|audit|operations"
              + "|base(?!\\.(ByteReader|ByteWriter|Content|Malformed|Overloaded|AwaitingRepair)))\\..*");

  private static final ClassDesc JDK = ClassDesc.of(SimJdk.class.getName());
  private static final ClassDesc MONITORS = ClassDesc.of(SimMonitors.class.getName());
  private static final MethodTypeDesc ON_MONITOR =
      MethodTypeDesc.of(ConstantDescs.CD_void, ConstantDescs.CD_Object);
  private static final ClassDesc EXECUTOR = ClassDesc.of(Executor.class.getName());
  private static final Set<String> REPLACED =
      Arrays.stream(SimJdk.class.getMethods())
          .filter(method -> method.getDeclaringClass() == SimJdk.class)
          .map(
              method ->
                  method.getName()
                      + MethodType.methodType(method.getReturnType(), method.getParameterTypes())
                          .descriptorString())
          .collect(toSet());

  private final Path changed;

  /** Classes in this folder are taken before those of the class path. */
  SimLoader(Path changed) {
    super(SimLoader.class.getClassLoader());
    this.changed = changed;
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    Class<?> loaded = findLoadedClass(name);
    if (loaded != null || !OWN.matcher(name).matches()) {
      return loaded != null ? loaded : super.loadClass(name, resolve);
    }
    String file = name.replace('.', '/') + ".class";
    try (InputStream in =
        Files.exists(changed.resolve(file))
            ? Files.newInputStream(changed.resolve(file))
            : getResourceAsStream(file)) {
      byte[] bytes = in.readAllBytes();
      bytes = name.startsWith(getClass().getPackageName()) ? bytes : rewrite(bytes);
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  private static byte[] rewrite(byte[] bytes) {
    ClassModel type = ClassFile.of().parse(bytes);
    return ClassFile.of()
        .transformClass(
            type,
            (out, element) -> {
              if (element instanceof MethodModel method) {
                out.transformMethod(method, (into, part) -> rewrite(type, method, into, part));
              } else {
                out.with(element);
              }
            });
  }

  private static void rewrite(
      ClassModel type, MethodModel method, MethodBuilder out, MethodElement element) {
    switch (element) {
      case AccessFlags flags -> out.withFlags(flags.flagsMask() & ~ClassFile.ACC_SYNCHRONIZED);
      case CodeModel code when method.flags().has(AccessFlag.SYNCHRONIZED) -> {
        Consumer<CodeBuilder> monitor =
            method.flags().has(AccessFlag.STATIC)
                ? into -> into.ldc(type.thisClass())
                : into -> into.aload(0);
        out.withCode(into -> rewriteLocked(code, monitor, into));
      }
      case CodeModel code -> out.transformCode(code, SimLoader::rewrite);
      default -> out.with(element);
    }
  }

  private static void rewriteLocked(
      CodeModel code, Consumer<CodeBuilder> monitor, CodeBuilder out) {
    monitor.accept(out);
    Label start = out.invokestatic(MONITORS, "enter", ON_MONITOR).newBoundLabel();
    for (CodeElement element : code) {
      if (element instanceof ReturnInstruction) {
        monitor.accept(out);
        out.invokestatic(MONITORS, "exit", ON_MONITOR);
      }
      rewrite(out, element);
    }
    Label end = out.newBoundLabel();
    monitor.accept(out);
    out.invokestatic(MONITORS, "exit", ON_MONITOR).athrow().exceptionCatchAll(start, end, end);
  }

  private static void rewrite(CodeBuilder out, CodeElement element) {
    switch (element) {
      case MonitorInstruction monitor ->
          out.invokestatic(
              MONITORS, monitor.opcode() == Opcode.MONITORENTER ? "enter" : "exit", ON_MONITOR);
      case InvokeInstruction call
          when isReplaced(call.owner().asSymbol(), call.name().stringValue(), typeOf(call)) ->
          out.invokestatic(JDK, call.name().stringValue(), typeOf(call));
      case InvokeInstruction call when usesCommonPool(call) ->
          out.invokestatic(JDK, "commonPool", MethodTypeDesc.of(EXECUTOR))
              .invoke(
                  call.opcode(),
                  call.owner().asSymbol(),
                  call.name().stringValue(),
                  call.typeSymbol()
                      .insertParameterTypes(call.typeSymbol().parameterCount(), EXECUTOR),
                  call.isInterface());
      case InvokeDynamicInstruction lambda ->
          out.invokedynamic(
              DynamicCallSiteDesc.of(
                  lambda.bootstrapMethod(),
                  lambda.name().stringValue(),
                  lambda.typeSymbol(),
                  lambda.bootstrapArgs().stream()
                      .map(SimLoader::rewriteReference)
                      .toArray(ConstantDesc[]::new)));
      default -> out.with(element);
    }
  }

  /** Each such method has a twin that takes an executor last. */
  private static boolean usesCommonPool(InvokeInstruction call) {
    return call.owner().asInternalName().startsWith("java/util/concurrent/Complet")
        && call.name().stringValue().endsWith("Async")
        && !call.typeSymbol().parameterList().contains(EXECUTOR);
  }

  private static ConstantDesc rewriteReference(ConstantDesc constant) {
    return constant instanceof DirectMethodHandleDesc method
            && isReplaced(method.owner(), method.methodName(), method.invocationType())
        ? MethodHandleDesc.ofMethod(
            DirectMethodHandleDesc.Kind.STATIC, JDK, method.methodName(), method.invocationType())
        : constant;
  }

  private static MethodTypeDesc typeOf(InvokeInstruction call) {
    return call.opcode() == Opcode.INVOKESTATIC
        ? call.typeSymbol()
        : call.typeSymbol().insertParameterTypes(0, call.owner().asSymbol());
  }

  private static boolean isReplaced(ClassDesc owner, String name, MethodTypeDesc type) {
    return !owner.descriptorString().startsWith("Lorg/quorate/")
        && REPLACED.contains(name + type.descriptorString());
  }
}
