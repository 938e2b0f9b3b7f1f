package org.quorate.organiser.registrar;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A {@link Register}'s locked file. It writes whole lines, and keeps the stamp in step. */
final class RegisterFile implements AutoCloseable {
  final RegisterLines stored;
  private final FileChannel file;
  private final RegisterStamp stamp;
  private boolean mayBeCopy;
  private long end;

  /** Waits for any other command that has it open. */
  RegisterFile(Path path) throws IOException {
    stored = new RegisterLines(path);
    stamp = new RegisterStamp(path);
    file = RegisterLines.openAlone(path);
  }

  /** Call it before the first write, which goes where the whole lines end. */
  void read(CheckedLines.Visitor visitor) throws IOException {
    end = stored.read(file, visitor);
  }

  void readAgain(CheckedLines.Visitor visitor) throws IOException {
    var _ = stored.read(file, visitor);
  }

  /**
   * For a file with a change under way. One that fails gets no stamp until it is {@link #trusted}.
   */
  void checkStamp() throws IOException {
    mayBeCopy = !stamp.isCurrent();
  }

  boolean mayBeCopy() {
    return mayBeCopy;
  }

  /** Its own lines now say that it may be a copy. */
  void trusted() {
    mayBeCopy = false;
  }

  void beginWriting() throws IOException {
    if (!mayBeCopy) {
      stamp.announce(end);
    }
    file.truncate(end);
  }

  void append(byte[] line) throws IOException {
    overwrite(end, line);
    end += line.length;
  }

  void overwrite(long offset, byte[] line) throws IOException {
    for (ByteBuffer left = ByteBuffer.wrap(line); left.hasRemaining(); ) {
      file.write(left, offset + left.position());
    }
  }

  /** Only a file with a change under way needs a stamp. */
  void sync(boolean changeUnderWay) throws IOException {
    file.force(true);
    if (mayBeCopy || !changeUnderWay) {
      stamp.remove();
    } else {
      stamp.renew();
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
