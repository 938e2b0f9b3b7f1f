package org.quorate.replica.whole;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.AccessFlags;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;

/**
 * Loads the replica's classes again, with {@link SimJdk} in place of the JDK, so that the product
 * needs no seam. It removes their monitors, which threads that run one at a time do not need.
 */
final class SimLoader extends ClassLoader {
  /** The other modules keep no time and start no thread for a replica, and are shared. */
  private static final Pattern OWN =
      Pattern.compile(
          "org\\.quorate\\.(replica(?!\\.whole\\.SimElection)|client"
              + "|base(?!\\.(ByteReader|ByteWriter|Content|Overloaded|AwaitingRepair)))\\..*");

  private static final ClassDesc JDK = ClassDesc.of(SimJdk.class.getName());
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
    MethodTransform unlock =
        (out, element) -> {
          if (element instanceof AccessFlags flags) {
            out.withFlags(flags.flagsMask() & ~ClassFile.ACC_SYNCHRONIZED);
          } else {
            out.with(element);
          }
        };
    return ClassFile.of()
        .transformClass(
            ClassFile.of().parse(bytes),
            ClassTransform.transformingMethods(
                unlock.andThen(MethodTransform.transformingCode(SimLoader::rewrite))));
  }

  private static void rewrite(CodeBuilder out, CodeElement element) {
    switch (element) {
      case MonitorInstruction _ -> out.pop();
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
